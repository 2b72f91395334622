# The error for a `//` comment in a prefix list named no value

**Found by** a model tester, with generated variants of a feed.

**Symptom.** A list with the line `// exported today` was refused with `"" is not an IP address`.

**Cause.** `parse_prefix` reports the text before the first slash.

**Fix.** The error quotes the line, and names the characters that start a comment.

**Test.** `NamesALineThatIsACommentOfAnotherSyntax`.

**Cost.** None.
