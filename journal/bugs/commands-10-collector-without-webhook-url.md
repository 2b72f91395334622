# A collector without the webhook's URL discarded the notifications

**Found by:** a model tester (commands), as a lead.

**Symptom:** If the voter with the lowest id lacked `secrets/webhook.url`, as after its replacement, no attack was announced and
nothing was logged, although the other voters had the URL.

**Cause:** Only the collector called the webhook, and it took a missing file to mean that the site has none.

**Fix:** Voters tell each other whether they have the file, and the lowest id among those that do calls the webhook. Notifications
are discarded only while every voter answers that it has none.

**Cost:** Another voter than the collector calls up to 1 s later. A URL that is first written while a voter is down also gets the
attacks since that voter stopped, for up to 24 hours back.

**Test:** `test_another_voter_calls_the_webhook_if_the_collector_lacks_the_url` in `tests/system/test_attacks.py`.
