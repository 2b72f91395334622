# interfaces-4: HTTP calls reached no second address or name server

**Found by** a model tester.

**Symptom.** With a silent first address or name server, a webhook's call always timed out after 5 s.

**Cause.** The idle timeout ended the call before the resolver (5 s) or libcurl (half of the timeout) tried the next one. With a longer timeout the
second address was still not tried: libcurl 7.88 changes the address only when it is polled, and asks for no wake-up. Feeds had that fault too.

**Fix.** A webhook's call has only its total timeout of 15 s, and every transfer is polled twice per second.

**Tests.** `Webhook.OutlastsTheResolversTimeoutOf5Seconds`. The second address needs a name server, so only its case shows it; both cases pass.

**Cost.** A call to a receiver that hangs is repeated after 15 s instead of 5.
