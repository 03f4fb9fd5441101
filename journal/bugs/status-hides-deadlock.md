# The status told of a quorum while damage made the catalog refuse every call

**Found by** a tester's lead.

**How it showed.** Three of five voters had a flipped bit, each in another record. No node could start, yet the status gave a quorum that tolerated two more failures.

**Cause.** The status asked one member whether Raft worked. Calls also need three members that agree.

**Fix.** A node whose call or watch has found no such three for 4 s reports no quorum for the next 8 s, with the cause and the way on.

**Cost.** None. Damage that no call meets is still only in the leader's log.

**Test.** `test_the_status_names_the_damage_when_too_few_members_agree`.
