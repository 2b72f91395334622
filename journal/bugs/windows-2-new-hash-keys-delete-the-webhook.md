# windows-2: replacing the hash keys deletes the backup's webhook URL

**Found by:** a model tester (windows).

**Symptom:** A backup contains `secrets/webhook.url`. After the commands of "Replace the hash keys" in `docs/backup.md`, it does not (2 of 2 runs).
Voters that get their `secrets` only from that backup have no URL for attack notifications.

**Cause:** The commands remove all of `backup/secrets`, and `seawall init` writes no `webhook.url`. They date from a271927. Release 0.1.0 documents no backup.
A URL that is only on the voters' machines, where `docs/attacks.md` puts it, is in no backup at all.

**Fix:** The commands copy the new files over the old ones.

**Test:** `test_new_hash_keys_keep_the_webhook_url_in_the_backup`.
