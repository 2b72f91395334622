# The backup command of f719d86's manual loses the URLs of feeds

**Found by:** a model tester, at f700e313. A regression of fa50463b.

**Promise:** docs/backup.md of f719d86: `seawall rules show > rules.toml` is part of a complete backup.

**Symptom:** After an upgrade, that command exits with 0 and an empty standard error, but the URLs are redacted. The first warning comes from `restore`, when the
original cluster may be lost. The restored list keeps its prefixes and is never updated (2 of 2 runs). `--with-feed-urls` and 503db637 restore the feed.

**Cause:** `rules show` redacts by default without a warning, and the changelog has no upgrade step for existing backup scripts.

**Fix:** `rules show` says on standard error that a backup needs `--with-feed-urls`, and the changelog has that upgrade step. A script that ignores both still loses the URLs.
