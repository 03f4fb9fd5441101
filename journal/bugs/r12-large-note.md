# No recovery could read the holders of a very large note

Found by the restore tester. Three nodes that served were said not to answer, for ever.

**Cause.** A listing had all notes of a volume in one reply, which may not pass 256 MiB. A change's note was never split.

**Fix.** A listing has room for 8 MiB of notes, and says where the others lie. Each is then read once, in pieces, from any holder. A large change's runs go in notes of 4 MiB, since one of over 2 GiB could not even be written.

**Test.** `Restores.ANoteThatIsTooLargeForAListingIsReadOnceInPieces` and `TheRunsOfALargeLoadGoInSeveralNotes`.
