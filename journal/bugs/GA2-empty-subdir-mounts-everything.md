# GA2. `subdir = ""` mounted the whole file system

Status: fixed

Found by a model that tried other systems' users' complaints, at 651906b3.

## How it showed

A template with an unset variable writes that line. The mount then showed every project, with no message. `--subdir ""` was refused.

## Cause

The empty path was joined to `/`.

## Fix

`mount` refuses a blank `subdir`, wherever it comes from. Other commands ignore it, since daemons share the file and should not stop for a mount's setting.

The other values that a template can leave blank were tried too:

| value | before | now |
|---|---|---|
| `key = ""` | It read the config file's directory as the key, and failed with "is a directory". | "no key is named" |
| `--domain ""` | Accepted, so all such servers were one failure domain. | Refused |
| `meta = []`, `meta = [""]`, `read_only = ""`, `root_squash =` | Refused, with the cause | The same |

A pasted Markdown fence is now named as one, where the message was "key with no value".

## Test

`a_blank_subdirectory_in_the_config_file_is_refused`, `a_blank_domain_is_refused`, and the tests in `cli/src/access.rs`.
