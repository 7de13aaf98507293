# CT5. Under `stripeline run`, `getcwd` destroyed `dlerror`'s message

Status: fixed

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

A program called `getcwd` after a failed `dlopen`. `dlerror` then gave a null pointer, and a message that it had given earlier was freed.

## Cause

Some of the library's functions called `dlsym` at their first use, which clears the thread's error.

## Fix

One macro declares each lookup, and makes it as the library loads (`preload/next.rs`). `io_submit` needs none: it makes the system call, as libaio's does.

## Test

`no_call_takes_the_message_of_dlerror`.

## Cost

A wrapper of `io_submit` that is linked as a shared library, and not preloaded, is passed over.
