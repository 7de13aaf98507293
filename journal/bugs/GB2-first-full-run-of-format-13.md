# GB2. Three faults that the first full run of the merged changes found

Status: fixed

None was in a release.

## An untouched mapping got `SIGBUS` again

To keep late ranks from recalling claims, a lookup for an open skipped the size of a file that had writers and was new to the kernel. By reading, the kernel was then told a size of zero, so the mount no longer took a later truncate for a cut, and [RC3](RC3-untouched-mapping-gets-sigbus.md) came back.
Its scene failed in both plays, and passes without that short cut, which is gone. A node's first rank therefore measures the file again.

## An open could leave an old mode in the kernel

`an_open_goes_by_the_latest_mode_…` counted one wrong round of 200, once, under load. The cause is by reading. A lookup for an open of a file that is open already repeats the attributes that the kernel was last sent.
But replies are noted out of order, so those could be older than the kernel's, and repeating them brought the old mode back. Attributes are now repeated only for a file whose mode and owners the mount has never seen change.

**That was not the cause, or not the only one.** The same test failed again at `0b0f3bb1`, in one round of 200, on the mount with no read gate and at a load of about 200 on 32 cores.
One guess: the mount has the kernel take a new mode only while the file is open, but another thread's older reply can make the kernel drop the new one for a closed file too. Eight starved threads in `stat` did not show that, in 716 rounds.
It is open, and the [known issues](../../docs/KNOWN-ISSUES.md#corners-that-have-no-test-yet) list it.

## Ordinary healing overtook rescues

A pass for rescues ends when its member catches up. It had then tried nothing, and so rested for four times as long as it had taken, while the other pass rested for half a second. `what_one_more_loss_would_destroy_is_healed_first` met that on seed 1, with other dice.
The rule is older than these changes. A pass that was cut short now begins again at once.

## Two tests that failed with no fault in the product

- `fewer_than_k_servers_that_are_forced_out_…` could put half of the voters behind its partition. [Its scene now avoids that](../changed-tests.md). Nobody else has checked that reasoning.
- `following_many_logs` ran out of time under [a wider pool](../workshop.md).
