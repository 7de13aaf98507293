//! Has no code. It turns on the binary's feature `preload-beside` in builds of the workspace, which make the preload
//! library anyway, and would otherwise compile it twice.
