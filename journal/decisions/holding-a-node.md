# Holding a node

**The problem.** A node that is away for 30 s has its data rebuilt, and a server's reboot takes minutes. A longer `repair_delay_seconds` would delay every real repair too.

| Question | Choice |
|---|---|
| Several holds? | One. A second node that goes down is a second failure, which ends the first hold in any case |
| Who ends it when another fails? | The commit that marks that node down. A rule in each planner would bring the hold back when the other returned, halfway through a repair |
| A failure that marks nothing down, such as a dead disk, or one from before the hold? | The hold covers only volumes whose other slots are whole |
| Whose clock? | The end is a date, so that the status can show it and a restart forgets nothing. Each node also stops after the hold's length by its own steady clock. So a wrong clock can't make it last much longer |
| Does the node's return end it? | No. A change of firmware may take several reboots |

A node of 0.8.0 would repair regardless, so the command waits for `finalise`. Nothing was timed.
