# Bug 2049: a call between donors outlives the old secret by 20 s

Status: fixed. Found by: an independent check of the record of clients' requests.

**How it showed.** After the last pass of a rotation, an idle call that one donor had made to another stayed open.

**Cause.** A new list of secrets closed only the calls that a donor had taken. Its own were looked at with their next heartbeat.

**Fix.** They are closed at once. **Cost.** None.

**Test.** `Fetch.ALinkEndsWithTheSecretThatItWasMadeWith`.
