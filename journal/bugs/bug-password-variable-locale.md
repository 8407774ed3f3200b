# A non-ASCII `password_env` failed without a cause under `LC_ALL=C`

**Found by** an independent test of everyday use.

**How it showed.** The source answered `password authentication failed`.

**Cause.** Java decodes the environment in the locale's encoding, and replaces each invalid byte.

**Fix.** A value with a replacement character is an error that names the variable, the encoding and both remedies.

**Test.** `LoginSettingsTest`.
