"""Two detectors with their own generators, searches and loops. They share no code with the product."""
