from corrow.cli import main

main()
