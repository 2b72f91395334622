# A site that was cut off before its first join shortened the hold

**Found by:** a model tester.

**Symptom:** A restarted site was cut off again before any of its nodes joined. A session from during the cut could expire as soon as the site returned.

**Cause:** The site's hold counted from when the primary first heard the processes. That tick advanced only for lost members.

**Fix:** It advances for every process that is no member and is silent or not current. The hold then lasts one timeout from the return.

**Test:** `SessionFromDuringACutLastsOneTimeoutAfterProcessesThatNeverJoinedHaveReturned`.
