# Another client's ID token logged in

**Found by** a comparison of the code with RFC 9068.

**How it showed.** An ID token with `aud: [other, crosswind]` and `azp: other` logged in as its subject.

**Cause.** Only the signature, issuer, audience and times were checked. Refusing every foreign `azp` had been rejected, because access tokens have one too.

**Fix.** An ID token must list its own client among its audiences, which an access token for Crosswind has no reason to do. So a token is refused if its `azp` is another client that is also an audience, or if it has `nonce`, `at_hash` or `c_hash` and names another client in `azp` or, lacking that, in `aud`. A token that declares itself an access token is exempt.

**Cost.** An issuer that lists the requesting client among an untyped access token's audiences must stop that. No hosted issuer was tested.

**Test.** `SignInTest.idTokenOfAnotherClientGivesNoLogin`, which was an expected failure, and `accessTokenOfAnotherClientAndOwnIdTokenLogIn`.
