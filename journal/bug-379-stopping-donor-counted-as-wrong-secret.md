# Bug 379: a donor that stopped in mid-handshake counted as one with another secret

`test_the_secret_is_rotated_under_running_pagers` failed once, with one `failed_handshakes`, though the logs show that every host accepted
the secret in use. The test restarts three donors, and a donor that hangs up after the hello looks like one that rejects the secret. That is
the likely trigger; it is inferred, and was not reproduced.

The log's warning already waited for a second such hang-up in a row. The counter now does too. The test is unchanged, and the fix has none of its own.
