#pragma once

namespace spillway {

// Sends the log to stderr, since standard output belongs to the user's program.
//
// No thread that logs ever waits long for stderr. Its reader may have stopped, and a paged program
// that faults inside write() holds the lock of a file that it may share with us. So one thread
// does the writing, from a bounded queue, and lines that do not fit are counted and dropped.
void start_logging();

// Its thread otherwise starts with the first line, when there may be no room for one.
void start_log_thread();
// For a child that was forked before that thread began, and is to have one of its own.
void take_over_log();

// For a process that is about to end. Waits for the queue to empty, for as long as it shrinks.
void finish_logging();

}  // namespace spillway
