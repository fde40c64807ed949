# Bug 841: the device hung up on a living client when a full pool got room

Status: fixed. Found by: an independent check of the storage core.

**How it showed.** A client with more writes waiting than its window sent one more just as room returned. Its socket was closed, and nothing was logged.

**Cause.** A connection took a ready stream for an ended one if it wanted nothing of it. But its wish to read past the window ends when room returns, without the stream being told.

**Fix.** It goes by what the stream was last told. That costs nothing.

**Test.** `test_a_client_may_go_on_sending_while_room_returns`. It fails on ac820ce.
