# Finding a caller's run

## The problem

The mount read `/proc/PID/environ` at each change, gave that 250 ms, and took a look that found nothing for "in no job". No rule about runs then applied, and a requeued job's old run
replaced its successor's checkpoint: by setting its title ([PC1](bugs/PC1-titled-run-is-not-seen.md)), or by forking during the call ([PC2](bugs/PC2-forking-run-is-not-seen.md)).
A batch script that had inherited a step was also taken for that step ([PC7](bugs/PC7-script-inherits-a-step.md)).

## What to bind

| option | verdict |
|---|---|
| Bind each session to the first run that is seen in it | The first plan. But a login shell outlives the job of its `salloc`, and would be refused for good once that job was ended. `rn2.py` has two jobs in one session. Not built. |
| Bind each process, by its id and start | Slurm's daemon opens a task's output between `fork` and `execve`, when the process has none of the job's variables. It would stay in no job. Not built. |
| **Bind each process until its next `execve`, and let one with no variables inherit within its session** | Chosen. `/proc/PID/stat` shows three addresses that `execve` chooses, and needs no memory lock. |

## A title that is set before the first call

Binding once does not fix PC1 by itself: Perl overwrites the variables before it touches the mount.

| option | verdict |
|---|---|
| Ask the ancestors | Helps under a batch script. A task of `srun` has only Slurm's daemon above it, which lacks the variables. Kept, but not enough. |
| Read the cgroup | Gives the job and step, but neither the restart count nor the start time, so it cannot tell two runs apart. Not built. |
| Look at the first request of any kind | A race against the program's first lines, and `stat` would pay for it. Not built. |
| Refuse a process whose environment is overwritten | Stops both runs, and PostgreSQL. Not built. |
| Search the heap for `SLURM_JOB_ID=` | Finds stale copies too. Not built. |
| Parse the C library's file to find `__environ` | Root's mount would open a file that the user chose, perhaps on this very mount. Not built. |
| **Find `__environ` through the dynamic linker's lists, in the process's memory** | Chosen. It is what `getenv` reads. About 130 lines, used only if the original is overwritten. |

## A look that fails

A look now has the 5 s that other necessary looks have. If it runs out, or the mount is short of descriptors, the change gives `EIO` and nothing is bound.
It does not wait longer, because the kernel holds a directory's lock meanwhile, and a user can block a look for ever. Only a process's first change can meet this.

## The inherited step

`sbatch` from inside a step leaves `SLURM_STEP_ID` in the script's environment. By variables alone that script is the same as a hung rank of step 0, which must not publish step 1's half-written file.
So the difference has to come from Slurm. Its cgroup would do, but only where the site uses cgroups. The title of the script's parent, `slurmstepd: [ID.batch]`, does not depend on that, and the mount looks at that parent anyway.
The title's form is from memory of Slurm's `ps` output. If it differs, the script keeps its inherited step, as before.

## Cost

Files of `/proc` that the mount opened during 500 `mkdir` calls by a Python child of a shell, counted with `strace`:

| | before | after | of which environments, before and after |
|---|--:|--:|--:|
| In a job | 7,500 | 1,506 | 2,000 and 3 |
| In none | 3,000 | 1,503 | 500 and 2 |

A change also uses one blocking thread instead of two. No time was measured.

## What is left

- A statically linked or 32-bit program that overwrites its environment before its first change, and has no ancestor in the job, is in no job. So is one whose memory the mount may not read. The mount logs a warning, and leases judge it.
- An orphan of a script that inherited a step is taken for that step, unless it was bound before its parents ended.
- Nothing here was run under a real Slurm.
