"""Export and import. docs/second-site.md has the files, and journal/second-site.md the reasons."""
