# K36: outputs showed a feed's API key

**Found by** a review of the documented limits.

**How it showed.** `rules show`, `rules diff`, dry runs and `GET /v1/rules`, also for a token with only `rules:read`, printed each feed's whole URL.

**Cause.** The shown set was also the backup and the basis of the next push, so it had to be complete.

**Fix.** Outputs have the scheme, the host and 64 bits of the URL's SHA-256 hash. The node that receives a push resolves that form from its active set or its history, and no node fetches one.
The documented backup uses `--with-feed-urls`, which needs the scope `admin`. The binary form stays complete for that scope, because `seawall upgrade` stores it.

**Rejected.** Encrypting the URL with a cluster secret needs no flag, but a rotation or new hash keys would make backups unreadable.

**Test.** `test_only_a_backup_shows_the_api_key_and_a_shown_set_can_be_pushed`.

**Cost.** A backup script without the flag lacks the URLs. Its restore has the prefixes, warns, and updates those lists only after a push of the URLs.
