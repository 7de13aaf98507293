// The linker's flag for each shared library that has this crate in it.
//
// Rust registers the destructor of a thread-local value with glibc's `__cxa_thread_atexit_impl`, which takes the loader's lock.
// A program holds that lock while a plug-in's constructor waits for our threads. This renames Rust's weak reference to one
// that nothing defines, so Rust keeps the destructors itself.
"-Wl,--wrap=__cxa_thread_atexit_impl"
