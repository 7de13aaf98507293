# CN9. A plug-in that read a file as it loaded hung for good

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

`dlopen` never returned, and only `SIGKILL` ended the program.

## Cause

`dlopen` holds the loader's lock. The call waited for the library's threads, which waited for that lock to register the destructors of their thread-local values.

## Fix

A call is withdrawn and goes through the kernel if no [deputy](../deputies.md) has started on it after 3 s, or none is ready after 10 s. That alone failed: the test hung in `dlclose`, where a worker first touched a thread-local value in the middle of a transfer. So the libraries are also linked without `__cxa_thread_atexit_impl` (`bypass/link_flag.rs`).

## Test

`a_plug_in_may_make_large_calls_as_it_loads_and_wait_for_a_thread_that_does`, also with the C API.

## Cost

Such a plug-in waits 3 s once, because Rust's first `thread::spawn` calls `dlsym`.
