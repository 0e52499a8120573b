! Usage: records RANK RANK_COUNT STEP_COUNT
! Writes sequential, formatted and stream files of its own, and its records of a shared direct-access file.
program records
  implicit none
  ! A record is larger than gfortran's buffer, which would otherwise also rewrite other ranks' records.
  integer, parameter :: value_count = 47008
  double precision :: values(value_count), actual(value_count)
  integer :: rank, rank_count, step_count, step, actual_step, record_length
  integer :: sequential_unit, formatted_unit, stream_unit, direct_unit
  character(len=16) :: suffix

  rank = parse_argument(1)
  rank_count = parse_argument(2)
  step_count = parse_argument(3)
  write (suffix, '(i0)') rank
  inquire (iolength=record_length) values
  open (newunit=sequential_unit, file='sequential.'//trim(suffix), form='unformatted', status='new')
  open (newunit=formatted_unit, file='formatted.'//trim(suffix), position='append')
  open (newunit=stream_unit, file='stream.'//trim(suffix), access='stream', status='replace')
  open (newunit=direct_unit, file='direct', access='direct', recl=record_length)
  do step = 1, step_count
    call fill_values(step)
    write (sequential_unit) step, values
    write (formatted_unit, '(5es25.17)') values(1:2000)
    write (stream_unit, pos=(step_count - step)*1001 + 1) values(1:500)
    write (direct_unit, rec=(step - 1)*rank_count + rank + 1) values
  end do

  ! Removes the last record, which truncates the file.
  backspace (sequential_unit)
  endfile (sequential_unit)
  rewind (sequential_unit)
  do step = 1, step_count - 1
    call fill_values(step)
    read (sequential_unit) actual_step, actual
    if (actual_step /= step .or. any(abs(actual - values) > 0)) error stop 'a sequential record differs'
    read (direct_unit, rec=(step - 1)*rank_count + rank + 1) actual
    if (any(abs(actual - values) > 0)) error stop 'a direct-access record differs'
  end do
  close (sequential_unit)
  close (formatted_unit)
  close (stream_unit)
  close (direct_unit)

contains

  integer function parse_argument(argument_index)
    integer, intent(in) :: argument_index
    character(len=16) :: text
    call get_command_argument(argument_index, text)
    read (text, *) parse_argument
  end function

  subroutine fill_values(step_number)
    integer, intent(in) :: step_number
    integer :: value_index
    do value_index = 1, value_count
      values(value_index) = step_number*1000 + rank*10 + value_index/7919d0
    end do
  end subroutine
end program
