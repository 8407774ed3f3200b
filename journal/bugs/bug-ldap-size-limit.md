# A member of over 500 LDAP groups could not log in

**Found by** a review of the libraries and protocols.

**How it showed.** The login failed with "the LDAP directory is unavailable".

**Cause.** One search read all groups, and OpenLDAP truncates a search at 500 entries.

**Fix.** A truncated search is repeated without the names that it has returned, up to 5,000 names. Paging was not used, because OpenLDAP applies the same limit to all pages together.

**Test.** `SignInTest.readsMoreGroupsThanTheSizeLimitOfTheServer`.

**Cost.** One more search for each 500 groups. An ordinary login has one, as before.
