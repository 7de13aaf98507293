# A restart on virtual machines

## The problem

At [full size](where-the-time-goes.md), nine clients in ten finished the restart at 1.64 times plain TCP's time. Each call waits for servers to tell the time, and the slowest clients were short of CPU.
