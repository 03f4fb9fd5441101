"""Export and import. docs/second-site.md has the files, and journal/decisions/second-site.md the reasons."""
