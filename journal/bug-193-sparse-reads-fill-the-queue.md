# Bug 193: large waiting reads of a sparse range blocked a device's sound pages

Status: fixed. Found by: an independent tester.

**Cause.** Each run of pages between holes was a batch of its own, so eight reads could fill the volume's queue. It was left by the fix of [bug 81](bug-81-waiting-reads-block-the-rest.md).

**Fix.** A batch covers 64 pages of the range, holes or not, and the queue is twice as long. All that a device's clients can ask for now fits.

**Cost.** A sparse read's pages are copied once more.

**Test.** `BlockDeviceTest.ASparseReadTakesNoMoreOfTheStoresQueueThanADenseOne`. It failed without the fix. The tester's case held, once.
